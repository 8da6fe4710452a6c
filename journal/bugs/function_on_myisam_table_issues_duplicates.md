# A function on a MyISAM table issued duplicate numbers

- Status: fixed
- Kind: loss
- Reproducer: `clients/function_on_myisam_table_issues_duplicates.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: Increments were overwritten, and a trigger got error 1213.
- Cause: The statement lock covered only the tables of one plan.
- Fix: The outermost statement takes it for all tables that its programs can reach, also through views, and
  their reads of such tables lock rows and gaps.
- Test: `tests/differential/test_program_locks.py::test_programs_on_myisam_tables_issue_each_number_once`
- Cost: Such statements run one at a time, as in MariaDB. Their row locks last until the transaction ends.
