"""The black-box fault test: records clients' histories under faults and checks P1 to P5."""
