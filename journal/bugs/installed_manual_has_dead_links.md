# The installed manual had dead links

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check
- Symptom: In `/usr/share/doc/tenantdb`, the links to `README.md`, `CHANGELOG.md` and the journal, and all links of the changelog, lead nowhere.
- Cause: The package puts the pages into one directory, and omits the other files.
- Fix: `packaging/install_docs.cmake` also installs `README.md`, adapts the links, and replaces a link to an omitted file by its path in the source tree.
- Test: `tests/integration/test_installation.py::test_installed_files`
- Cost: None.
