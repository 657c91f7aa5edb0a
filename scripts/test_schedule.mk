# The schedule of `make test`. Each step is a target of the main Makefile. Tests of real processes
# mostly wait, so the linters and the later builds run beside them, and get only idle CPU time.
# See journal/test-schedule.md.
MAKEFLAGS += --jobs=2

FOREGROUND_STEPS = build-release test-release test-demos test-planted test-upgrade test-asan \
                   test-sanitized-mounts test-tsan test-debian-kernel
BACKGROUND_STEPS = lint build-planted build-previous-release build-asan build-tsan

.PHONY: all $(FOREGROUND_STEPS) $(BACKGROUND_STEPS)
all: $(FOREGROUND_STEPS) $(BACKGROUND_STEPS)

# Each step follows its predecessor in its list, and a test also follows its build.
test-release: build-release
test-demos: test-release
test-planted: test-demos build-planted
test-upgrade: test-planted build-previous-release
test-asan: test-upgrade build-asan
test-sanitized-mounts: test-asan
test-tsan: test-sanitized-mounts build-tsan
# The emulated guests need every core, so they follow the last build.
test-debian-kernel: test-tsan
test-debian-kernel: export PREEMPTION_MODES ?= voluntary

build-planted: lint
build-previous-release: build-planted
build-asan: build-previous-release
build-tsan: build-asan

# Some tests run make, which must not inherit this job server.
RUN_STEP = env --unset=MAKEFLAGS --unset=MFLAGS $(MAKE) --no-print-directory $@
SHELL = /bin/bash

$(FOREGROUND_STEPS):
	@$(RUN_STEP) && echo "$@ passed in $$SECONDS s"

$(BACKGROUND_STEPS):
	@mkdir -p build
	@chrt --idle 0 $(RUN_STEP) >build/$@.log 2>&1 || \
	  { tee build/$@.failed.log <build/$@.log; exit 1; }; \
	  echo "$@ passed in $$SECONDS s"
