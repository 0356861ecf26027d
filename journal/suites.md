# `make test` is what one build can run

**`make test` compiles the code once and runs the tests of that build. Whatever needs another build or a long run is in
`make test-slow`, and CI runs both.** Before, `make test` compiled `src/` five times and took 26 minutes on eight cores.

By ninja's log on a busy machine, the build with all tests takes about 1,800 s of processor time, of which `src/` is 850.
The wheel's own build takes 800 more. So on eight cores one build is about four minutes (estimated), and there is no room
for a second in ten. The C++ tests take about 800 s in sum, and so do the Python tests, which is under two minutes each.
The lab's tests would add 750 s, so they are in the slow part too. The whole, about eight minutes, has not been timed on
eight quiet cores. These options were weighed by reasoning:

| Option | |
|---|---|
| Let pip build the Python module in `build/` | It would bring the Python client into `make test`. But pip writes its own flags and its interpreter into that folder's cache, so every later build would depend on `build/venv` |
| A precompiled header | clang-tidy cannot read GCC's, and ccache takes it only with looser checks |
| Unity builds | The planted bugs and the fleet simulator replace single files at link time |
| Run suites side by side | Most fill the cores by themselves, and those with real clusters would become less steady |
| **Split the suites by their build** | Chosen. The planted bugs also link the scenarios' objects now, where they had compiled them again |
