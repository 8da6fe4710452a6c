"""Sets up servers, runs the load generator against them and summarizes its reports."""
