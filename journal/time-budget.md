# Where the time goes

**Question for a borrowed machine.** The development machine runs compilers and tests at the same time, which moves p99 by two orders
of magnitude. On an idle machine: at which rate does each thread saturate, and what do the slowest orders wait for? One machine of 32
cores answers that.
