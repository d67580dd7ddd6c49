# A manual of tasks, and rules beside the code

## Problem

The README had 2,700 words, most of them known issues, and docs/ had 46,600. A page gave its example, and then every corner case, so a newcomer could not tell which sentences were for them. Releases were named by commits.

## Options

- **Rewrite each page more briefly.** The pages were already packed, and nearly every sentence states a limit that a tester once found. Shorter sentences would have been harder to read, or have lost those.
- **Delete what tests already hold.** A test says that a rule exists, but an operator in the middle of a restore does not read tests.
- **Keep each task and its commonest trap, and move the rest.** We chose this. A moved passage keeps its words, and the sentence that replaces it links to it.

docs/ fell to about 27,700 words, with Kafka, tiers and 2,300 of known issues. The aim was 25,000. The project's pages are no shorter in all: only what a newcomer must read is. Two passages went, since the router's page had them already.

## What stayed

The five promises, the statements that the store cannot check, and the steps for a lost server, zone or store stay in the manual whole. A user needs those before anything goes wrong.

## Releases

Releases are numbered in their order, from 0.1. `tidemark version` still has the build as its second word, since scripts read it there, and gives the release after it.
