"""Kinds of statement whose answers depend on the state of a session or on a table's definition."""

from differential.scenarios import (
    cascades, engines, grants, parameters, spatial, time_zones, variables, views,
)

SCENARIOS = (cascades.SCENARIO, engines.SCENARIO, grants.SCENARIO, parameters.SCENARIO,
             spatial.SCENARIO, time_zones.SCENARIO, variables.SCENARIO, views.SCENARIO)
