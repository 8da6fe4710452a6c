"""Generates statements from the templates of a scenario, which has its own tables and session."""

import re
from dataclasses import dataclass
from random import Random
from typing import Mapping, Sequence

from differential.statement import Statement

PLACEHOLDER = re.compile(r"\{(=?)([a-z_]+)\}")
STEP = re.compile(r"(?:AS (?P<login>\w+): )?(?P<sql>.*?)(?: BIND (?P<parameters>.*))?")


@dataclass(frozen=True)
class Scenario:
    """A template is a list of statements separated by "; ".

    `{name}` expands to an element of `choices[name]`, and `{=name}` to the same one throughout a
    template. "AS login: sql" runs on a new connection of that login. "sql BIND 1 | 'a'" executes a
    prepared statement, which stays open, with these parameters.
    """

    name: str
    choices: Mapping[str, Sequence[object]]
    setup: str
    queries: Sequence[str]
    writes: Sequence[str]
    checks: Sequence[str]  # The queries that compare the state after each statement of a write.
    teardown: str = ""


class ScenarioGenerator:
    def __init__(self, random: Random, scenario: Scenario, database: str) -> None:
        self._random = random
        self._scenario = scenario
        self._choices: Mapping[str, Sequence[object]] = {"database": [database], **scenario.choices}
        self._checks = tuple(statement for template in scenario.checks
                             for statement in self._make_statements(template))

    def generate_setup(self) -> list[Statement]:
        return self._make_statements(self._scenario.setup)

    def generate_teardown(self) -> list[Statement]:
        return self._make_statements(self._scenario.teardown)

    def generate_statements(self) -> list[Statement]:
        template = self._random.choice([*self._scenario.queries, *self._scenario.writes])
        is_write = template in self._scenario.writes
        return self._make_statements(template, self._checks if is_write else ())

    def _expand_template(self, template: str, fixed_choices: dict[str, str]) -> str:
        def expand_placeholder(match: "re.Match[str]") -> str:
            is_fixed, name = match.groups()
            choice = str(self._random.choice(self._choices[name]))
            text = self._expand_template(choice, fixed_choices)
            return fixed_choices.setdefault(name, text) if is_fixed else text

        return PLACEHOLDER.sub(expand_placeholder, template)

    def _make_statements(
        self, template: str, checks: tuple[Statement, ...] = ()
    ) -> list[Statement]:
        statements = []
        for text in filter(None, self._expand_template(template, {}).split("; ")):
            step = STEP.fullmatch(text)
            assert step, f"the statement has a line break: {text!r}"
            statements.append(Statement(
                step["sql"], self._scenario.name, checks=checks, session=self._scenario.name,
                login=step["login"],
                parameters=tuple(step["parameters"].split(" | ")) if step["parameters"] else ()))
        return statements
