# A quick test loop

`bin/test` deleted all classes and compiled with Error Prone even for one test, and CI took 26 minutes. I expected the compiler to be the trouble.
It was mostly waiting: within one run of Maven a module's tests begin only when those of the modules below it have ended, and most tests sleep on real clocks.

| Step | Measured |
| --- | --- |
| Compiling everything with Error Prone | 259 core-seconds |
| The same with no checks, and Maven's JVM held to its first compiler | 32 core-seconds, or 26 s on three cores |
| Each module's tests in a run of Maven of its own, side by side | The longest, `interop`, took 5 min 38 s. Their times add up to 24 minutes. |
| Without the classes that took 6 s or more, and with 50 seeds | 169 s on three cores and 51 s on 32, compiling included |

| Option | Why it lost or won |
| --- | --- |
| Compile only the files that changed | Their callers are not compiled again, so a changed signature fails at run time. |
| JUnit's console launcher with a pool of our own | It would replace Surefire's forks, arguments and reports, to save a few starts of Maven. |
| Run seeds and known bugs nightly | CI must still run every test that can fail it. |
| **One run of Maven for each module, given the classes in its folder** | It is a few lines of shell. A pattern of packages would have skipped a misplaced test in silence. |

The seeds run at the lowest priority, since they take every core and have no clock to miss. One module goes ahead of the others, because two runs of Maven must not download the test runner at once.
The tests that wait on the real clock have not been moved to the simulated one.
