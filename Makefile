# Entry points. Each installs the Debian packages that it lacks; INSTALL_PACKAGES=: skips that.
INSTALL_PACKAGES ?= scripts/install_packages.sh
JOBS ?= $(shell scripts/count_jobs.sh 1 1200)
ARRAY_JOBS ?= $(shell scripts/count_jobs.sh 2 6000)
FUZZ_SECONDS ?= 600
DEMO_DIRECTORY ?= build/demo
SCENARIOS ?= reference
SEED ?= 1
SEED_COUNT ?= 100000
SPARE_SEED_COUNT ?= $$((($(SEED_COUNT) + 19) / 20))

# Debian's interpreter, which sees Debian's Python packages.
PYTHON = /usr/bin/python3
VDARRAY = build/release/vdarray
RELEASE_COMMIT_0.1.0 = a5c42ec
RELEASE_COMMIT_0.6.0 = b453c140
RELEASE_BINARIES = $(if $(wildcard .git),$(foreach version,0.1.0 0.6.0,build/vdarray-$(version)/$(VDARRAY)))
CXX_SOURCES = $(shell find src tests -name '*.h' -o -name '*.cpp')
CTEST = ctest --parallel $(JOBS) --output-on-failure --no-tests=error --test-dir
# COLUMNS lets the last lines of the output have the cause of each failure.
PYTEST = COLUMNS=400 $(PYTHON) -m pytest --numprocesses=$(ARRAY_JOBS) --dist=loadscope --durations=20

# $(call build_preset,PRESET,TARGET)
build_preset = cmake --preset $(1) --log-level=WARNING >/dev/null && cmake --build build/$(1) --parallel $(JOBS) --target $(2)

.NOTPARALLEL:
.PHONY: build run bench simulate package test test-packages test-release test-mutations test-sanitizers test-cluster lint \
	test-fuzz fuzz format docs clean benchmark-test ledger-test installation-test check-promises test-reproductions \
	test-arrays next-release formats

build:
	@$(INSTALL_PACKAGES) build
	$(call build_preset,release,vdarray)

run: build
	@$(INSTALL_PACKAGES) run
	@scripts/run_demo.sh $(VDARRAY) $(DEMO_DIRECTORY)

# For example: make bench SCENARIOS="reference peak" RATE=400000 DURATION=20 SET="log.batch_interval=40us"
bench: build
	@$(INSTALL_PACKAGES) bench
	$(PYTHON) benchmarks/run.py $(SCENARIOS) $(RATE:%=--rate %) $(DURATION:%=--duration %) $(SET:%=--set %)

package: build
	@$(INSTALL_PACKAGES) package
	cpack --config build/release/CPackConfig.cmake -B build/package
	csi/build_package.sh build/package

# Each stage uses all CPUs. They run in series, because compilers would disturb the timing of the arrays.
test: test-release test-arrays test-sanitizers test-fuzz

test-packages:
	@$(INSTALL_PACKAGES) build run package test

test-release: test-packages
	$(call build_preset,release,all)
	$(CTEST) build/release

test-arrays: test-packages next-release $(RELEASE_BINARIES)
	$(PYTEST) tests/cluster tests/promises tests/reproductions $(PYTEST_ARGS)

test-cluster: test-packages next-release $(RELEASE_BINARIES)
	$(PYTEST) $(PYTEST_ARGS)

test-reproductions: test-packages build $(RELEASE_BINARIES)
	$(PYTEST) tests/reproductions $(PYTEST_ARGS)

next-release: build
	$(call build_preset,release,vdarray_next)

# The upgrade tests start from earlier releases, which are built from the repository's history.
build/vdarray-%/$(VDARRAY):
	mkdir -p build/vdarray-$*
	git archive $(RELEASE_COMMIT_$*) | tar --extract --directory build/vdarray-$*
	$(MAKE) --directory build/vdarray-$* build

ledger-test: test-packages build
	$(PYTHON) -m pytest --capture=no tests/cluster/ledger_check.py

# BENCHMARK_ARGS has further options of benchmarks/run.py.
benchmark-test: test-packages build
	@$(INSTALL_PACKAGES) bench
	$(PYTHON) -m pytest --capture=no tests/cluster/benchmark_check.py $(PYTEST_ARGS)

installation-test: test-packages build
	@$(INSTALL_PACKAGES) installation-test
	$(PYTHON) -m pytest --capture=no tests/cluster/installation_check.py

# DURATION is in seconds. A failed run leaves its record and the nodes' logs in build/promises.
check-promises: build
	rm -rf build/promises
	$(PYTHON) tests/promises/run_random_faults.py --output-directory build/promises $(DURATION:%=--duration %) $(RATE:%=--rate %)

simulate: test-packages
	$(call build_preset,release,vdarray_simulator)
	build/release/vdarray_simulator --seed $(SEED) --count $(SEED_COUNT) --jobs $(JOBS)
	build/release/vdarray_simulator --seed $(SEED) --count $(SPARE_SEED_COUNT) --jobs $(JOBS) --spares
	build/release/vdarray_simulator --seed $(SEED) --count $(SPARE_SEED_COUNT) --jobs $(JOBS) --spares-with-upgrade --wide

test-mutations: test-packages
	$(call build_preset,release,all)
	$(CTEST) build/release --label-regex mutation

test-sanitizers: test-packages
	$(call build_preset,asan,unit_tests)
	$(CTEST) build/asan --label-regex unit

test-fuzz: test-packages
	$(call build_preset,fuzz,fuzzers)
	$(CTEST) build/fuzz --label-regex fuzz

fuzz: test-fuzz
	printf '%s\n' build/fuzz/*_fuzzer | xargs -P $(JOBS) -I PROGRAM tests/fuzz/run_fuzzer.sh PROGRAM $(FUZZ_SECONDS)

lint:
	@$(INSTALL_PACKAGES) build package test lint
	@clang-format-19 --dry-run --Werror $(CXX_SOURCES)
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy $(wildcard scripts/*.py benchmarks/*.py model/*.py)
	protoc --proto_path=csi --mypy_out=quiet:csi csi/vdarray_csi/messages.proto
	$(PYTHON) -m mypy csi/vdarray_csi
	$(PYTHON) scripts/check_include_order.py
	$(PYTHON) scripts/check_unique_types.py
	cmake --preset lint >/dev/null
	run-clang-tidy-19 -quiet -j $(JOBS) -p build/lint >build/clang-tidy.log 2>&1 || \
		{ grep -A 3 'error:' build/clang-tidy.log; exit 1; }

format:
	@$(INSTALL_PACKAGES) lint
	@clang-format-19 -i $(CXX_SOURCES)

# Regenerates the key tables at the end of the configuration page.
docs: build
	sed -i '/^## Array-wide keys/,$$d' docs/configuration.md
	$(VDARRAY) config keys | sed '$$d' >>docs/configuration.md

# Records the stored and wire formats of an unreleased feature version. See docs/formats/changes.md.
formats:
	$(PYTHON) scripts/check_formats.py --update $(FORMATS_ARGS)

clean:
	if [ -e $(DEMO_DIRECTORY)/cluster.json ]; then $(VDARRAY) cluster down --directory $(DEMO_DIRECTORY); fi
	rm -rf build
