# Wrong passwords locked out the right one

## How it showed

The throttle's key is the peer address and the username. Behind the recommended TLS proxy every member has the same address. After five
failures the gateway checked one password a second and rejected the rest unread, so a forgotten process that retried an old
password 20 times a second took nearly every check.

## Options

| Option | Verdict |
|---|---|
| Count only distinct wrong passwords | Fixes the forgotten process, but anyone who reaches the proxy can still lock out a member |
| Queue the checks at one a second | The right password waits behind 19 more attempts each second |
| Accept the right password at once, and delay only the rejections | A guesser reads the result from the missing acceptance, so nothing is limited |
| Delay every answer for that key by 1 s, and check them all | Chosen |

A gateway cannot tell the member's attempt from a guess before it has checked the password. So a limit on checks per second is a
limit on the member too, and "never locked out" allows only a cost per attempt. Each guess now holds a connection for 1 s. With the 65,536
descriptors of the systemd unit, half of the 2^50 passwords that `init` draws from take 270 years. A short password that an operator
chooses is weaker than it was against a guesser with many connections; `logins_total{result="throttled"}` shows such an attempt.

## Tests

`gateway/wrong_passwords_lock_out_member` fails with 0.3.0. Its first version passed there: four logins without a pause all fitted in the
one free check, since a right password does not use it up. `throttleWrongPasswords` checks that a right password waits as long as a wrong one.
