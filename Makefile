# Entry points for Debian 12. Each target installs the packages that it needs and that are missing.
JOBS ?= $(shell nproc)

CXX_FILES = $(shell find include src tests tools -name '*.cpp' -o -name '*.h')
SHELL_FILES = .ci/run $(shell find examples packaging scripts specs tests -name '*.sh')

# What each CMake preset builds, and the labels of the tests that it runs.
TARGETS_release = all
LABELS_release = unit|simulation|cluster|model|package
TARGETS_planted = writer_detection_test property_test tetherfs_black_box bench_detection_test tetherfs_simulator
LABELS_planted = planted
TARGETS_asan = tetherfs unit_tests tetherfs_simulator tetherfs_fuzzer
LABELS_asan = unit|simulation|fuzz
TARGETS_tsan = unit_tests
LABELS_tsan = unit
# These also run with the servers and daemons of the asan preset.
SANITIZED_MOUNT_TESTS = ^(Sizes/MountFileTest|Mount(Fallocate|KeyScope|PageCache|Trash)Test)[.]
PRESETS = release planted asan tsan
PRESET_BUILDS = $(PRESETS:%=build-%)
PRESET_TESTS = $(PRESETS:%=test-%)

# Each step uses JOBS cores by itself.
.NOTPARALLEL:
.PHONY: black-box build build-optimized build-previous-release check clean demo format lint package \
        test test-debian-kernel test-demos test-large-models test-packages test-sanitized-mounts \
        test-upgrade $(PRESET_BUILDS) $(PRESET_TESTS)

build:
	@scripts/install_packages.sh build
	@test -f build/release/build.ninja || \
	  cmake --preset release -DTETHERFS_BUILD_TESTS=OFF --log-level=WARNING
	@cmake --build build/release -j $(JOBS) --target tetherfs tetherfs_c_api

# Profile-guided, in build/optimized. It is not the default, because it compiles twice and mounts.
# See journal/request-path.md.
build-optimized:
	@scripts/install_packages.sh profile
	@scripts/build_with_profile.sh $(JOBS)

demo: build
	@scripts/demo.sh build/release/tetherfs

# Writes the Debian packages and the relocatable archive to build/package.
package: build
	@scripts/install_packages.sh package
	@packaging/build_packages.sh build/release build/package

# Example: make black-box DURATION=3600 OPTIONS='--replicas 5 --seed 7'
DURATION ?= 300
black-box: test-packages
	cmake --preset release -DTETHERFS_BUILD_TESTS=ON --log-level=WARNING
	cmake --build build/release -j $(JOBS) --target tetherfs_black_box
	build/release/tetherfs_black_box --duration-seconds $(DURATION) $(OPTIONS)
	$(if $(OPTIONS),,build/release/tetherfs_black_box --duration-seconds $(DURATION) --promises lock)
	$(if $(OPTIONS),,build/release/tetherfs_black_box --duration-seconds $(DURATION) --all-features \
	  || test $$? = 77)

# The tests that need no real cluster.
check: test-packages
	cmake --preset release -DTETHERFS_BUILD_TESTS=ON --log-level=WARNING
	cmake --build build/release -j $(JOBS) --target unit_tests tetherfs_simulator
	ctest --test-dir build/release -j $(JOBS) -L unit --no-tests=error --output-on-failure --progress
	build/release/tetherfs_simulator --seeds 200

test: test-packages
	@rm -f build/*/results*.xml build/*.failed.log
	@MAKEFLAGS= $(MAKE) --no-print-directory --file scripts/test_schedule.mk || \
	  { scripts/summarize_failures.py build; exit 1; }
	scripts/check_planted_bugs.sh build/release/tetherfs build/planted/tetherfs

$(PRESET_BUILDS): build-%: test-packages
	cmake --preset $* -DTETHERFS_BUILD_TESTS=ON --log-level=WARNING
	cmake --build build/$* -j $(JOBS) --target $(TARGETS_$*)

$(PRESET_TESTS): test-%: build-%
	ctest --test-dir build/$* -j $(JOBS) -L '$(LABELS_$*)' --no-tests=error --output-on-failure \
	  --output-junit $(CURDIR)/build/$*/results.xml
	$(if $(FAILS_ON_SKIP),scripts/check_skipped_tests.sh build/$*/results.xml)

test-sanitized-mounts: build-release build-asan
	TETHERFS_TEST_BINARY=$(CURDIR)/build/asan/tetherfs ctest --test-dir build/release -j $(JOBS) \
	  -R '$(SANITIZED_MOUNT_TESTS)' --no-tests=error --output-on-failure \
	  --output-junit $(CURDIR)/build/asan/results-mounts.xml

test-demos: demo
	scripts/demo.sh build/release/tetherfs --library

# The kernel contract tests and the main mount tests, on Debian's kernel under software emulation.
test-debian-kernel: test-packages
	cmake --preset release -DTETHERFS_BUILD_TESTS=ON --log-level=WARNING
	cmake --build build/release -j $(JOBS) --target tetherfs cluster_test kernel_contract_test
	scripts/test_on_debian_kernel.sh build/release

# A rolling upgrade and a takeover from the last release, which is built once from the git history.
PREVIOUS_RELEASE = 7d169ffa
PREVIOUS_BINARY = build/$(PREVIOUS_RELEASE)/build/release/tetherfs
ifeq ($(shell git cat-file -t $(PREVIOUS_RELEASE) 2>/dev/null),commit)
build-previous-release: $(PREVIOUS_BINARY)
test-upgrade: test-packages build $(PREVIOUS_BINARY)
	/usr/bin/python3 -B tests/upgrade/rolling_upgrade.py $(PREVIOUS_BINARY) build/release/tetherfs
else
build-previous-release test-upgrade:
	@echo "SKIPPED $@: this checkout lacks commit $(PREVIOUS_RELEASE)." \
	  "Use a full clone, or run 'git fetch --unshallow'." >&2
endif

$(PREVIOUS_BINARY): build/%/build/release/tetherfs:
	mkdir -p build/$*
	git archive --output build/$*/source.tar $*
	tar -x -f build/$*/source.tar -C build/$*
	$(MAKE) -C build/$* build JOBS=$(JOBS)

# The SPIN models with larger bounds. Each search takes up to several minutes and gigabytes.
test-large-models: test-packages
	cmake --preset release -DTETHERFS_BUILD_TESTS=ON --log-level=WARNING
	ctest --test-dir build/release/specs -C large -R large_ --no-tests=error --verbose

# clang-tidy needs the compilation database and the generated headers.
lint: test-packages
	@echo clang-format; clang-format-19 --dry-run --Werror $(CXX_FILES)
	@echo shellcheck; shellcheck $(SHELL_FILES)
	/usr/bin/python3 -m flake8 bindings scripts specs tests tools
	cd bindings/python && /usr/bin/python3 -m mypy tetherfs
	/usr/bin/python3 -m mypy --strict scripts tools
	scripts/check_layers_test.sh
	scripts/check_layers.sh .
	scripts/check_guarantees.sh
	cmake --preset lint --log-level=WARNING
	cmake --build build/lint -j $(JOBS) --target generate_protocol
	@echo clang-tidy; printf '%s\n' $(filter %.cpp,$(CXX_FILES)) | \
	  xargs -n 1 -P $(JOBS) clang-tidy-22 -p build/lint --quiet --extra-arg=-fno-caret-diagnostics

format: test-packages
	@clang-format-19 -i $(CXX_FILES)

clean:
	rm -rf build

test-packages:
	@scripts/install_packages.sh test
