# Who may parse a pattern

## Problem

Parsing a regular expression cannot be cancelled, and can take 30 s. It blocked request threads in queries, and after that fix [again in a new route](bugs/security-9-token-pattern-blocks-node.md).

## Design

The parsers are private to `model::pattern`, whose only entry is `PatternBudget`. So every parse is charged first, also the one of an already bound filter. Clippy refuses the libraries' parsers elsewhere in the crate.

A budget needs a `PatternPermit`, so every function that can reach a parser has one in its signature. A handler gets it from `Engine::run_parser`, and a plan from `Reader::run_parser`. Both first try the function with a permit
for simple globs only, and repeat it on the pool if that refuses. So no caller predicts which patterns a request has, and the main job's globs need no handoff. The server's `clippy.toml` forbids the other constructor.

| Rejected | Why |
|---|---|
| A flag of the thread | It is checked only at run time, and in virtual time pools and handlers share one thread |
| A permit that only the runtime creates | The index would depend on the runtime |
| A type of bound filters | Workers receive them in messages, and it says nothing about threads |
