# A manual of tasks, and rules beside the code

## Problem

The README had 2,700 words, most of them known issues, and docs/ had 46,600. A page gave its example, and then every corner case, so a newcomer could not tell which sentences were for them. Releases were named by commits.

## Options

- **Rewrite each page more briefly.** The pages were already packed, and nearly every sentence states a limit that a tester once found. Shorter sentences would have been harder to read, or have lost those.
- **Delete what tests already hold.** A test says that a rule exists, but an operator in the middle of a restore does not read tests.
- **Keep each task and its commonest trap, and move the rest.** We chose this. A moved passage keeps its words, and the sentence that replaces it links to it.

docs/ fell to about 27,700 words, with Kafka, tiers and 2,300 of known issues. The aim was 25,000. The project's pages are no shorter in all: only what a newcomer must read is. Two passages went, since the router's page had them already.

## A second pass

docs/ still had 26,700 words, and many sentences were packed. This time we rewrote as well as moved. A passage kept what a user must do and what goes wrong otherwise, and lost its exceptions to the page beside the code.
The manual, without its pages of known issues and performance, went from 23,500 words to 21,200. The largest cuts were balancing (1,335 to 870) and guarantees (2,082 to 1,730).

Our guess above, that a briefer page must be harder to read, was partly wrong. The list of what the store cannot check became shorter and plainer once each item began with the duty, and its common effect was said once.

A model read each cut passage against the pages beside the code. That missed two limits, which a search for their words then found nowhere. So we also searched the remaining pages for every name and figure of the old ones, and put back what was missing.

## What stayed

The five promises, the statements that the store cannot check, and the steps for a lost server, zone or store stay in the manual. Only the effects of a false flag in a restore, a roll call or a date moved, to the page on restores. A user needs those before anything goes wrong.

## Releases

Releases are numbered in their order, from 0.1. `tidemark version` still has the build as its second word, since scripts read it there, and gives the release after it.
