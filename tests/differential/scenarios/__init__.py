"""Kinds of statement whose answers depend on the state of a session or on a table's definition."""

from differential.scenarios import (
    cascades, character_sets, databases, definitions, engines, grants, joined_writes, locking_reads,
    parameters, plans, spatial, time_zones, variables, views,
)

SCENARIOS = (cascades.SCENARIO, engines.SCENARIO, grants.SCENARIO, parameters.SCENARIO,
             time_zones.SCENARIO, variables.SCENARIO, views.SCENARIO, character_sets.SCENARIO,
             databases.SCENARIO, definitions.SCENARIO, joined_writes.SCENARIO,
             locking_reads.SCENARIO, plans.SCENARIO, spatial.SCENARIO)
