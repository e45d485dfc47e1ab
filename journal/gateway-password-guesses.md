# A bound on concurrent password guesses

## The problem

Since [wrong passwords stopped locking out the right one](bug-wrong-passwords-lock-out-member.md), a guess only held a connection for
1 s, for each address. With the unit's 65,536 descriptors, that bounds a guesser at 65,536 a second. Six letters and digits then last under 5 hours on average.

## What is possible

Before the check, a gateway cannot tell the member from a guesser at the same address. So any bound on checks delays that member.
It need not refuse it, and need not delay a member at another address by more than a turn.

| Option | Verdict |
|---|---|
| Limit the connections of an address | Refuses the member behind a proxy, and many addresses evade it |
| A rate for each address and username | Many addresses evade it |
| Exempt the addresses that have logged in before | Forgotten at a restart, when all members log in |
| Let a recently accepted password skip the queue | The missing acceptance answers every waiting guess, so nothing is bounded |
| One queue for each username at 25 checks a second, in which the addresses take turns | Chosen |

Only a wrong password that is not among the last 25 counts. So 300 connections of one feed login do not wait, nor does the member
of a forgotten process that retries an old password. Six letters and digits now last 1.4 years on average.

The cost: a guesser with 1,000 connections at the member's own address delays its login by 40 s. That needs a proxy in front of the gateway,
which [TLS](gateway-tls.md) makes unnecessary. The delay of 1 s for each address stays, since it holds a sequential guesser to one a second.

The first version ran the checks after each round. Requests that arrived in one round then all escaped that delay: 16 instead of 5 on a busy machine
(`throttleWrongPasswordsOfOneRound`). A check now runs at once unless it must wait.

`GuessLimiterTest` covers the rate and the order, and `limitConcurrentPasswordGuesses` the process.
