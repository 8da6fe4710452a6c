# The stall when CPUs are short

## Problem

The standard move has 32 connections for 3,000 transactions a second, so each has 10.7 ms for five statements. At `c7f2cd31` they fell
behind by seconds on the emulated network, with or without a move, and on loopback when CPUs were withheld.

## Invariant of the real-time policy

A server's real-time threads never take more than 80% of its CPUs for longer than one sample of 100 ms, and no loop keeps the policy for more than 20 ms
without sleeping. The policy changes only timing. Without the permission, or without the kernel's statistics, the threads stay fair.
