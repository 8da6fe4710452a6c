"""Records and checks the histories of stateful sessions, for test_session_histories.py."""
