# Each target installs the Debian packages that it needs. CMAKE_PREFIX_PATH selects another RocksDB.
JOBS ?= $(shell nproc)
# A multi-process test keeps about four CPUs busy.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))

.PHONY: build build-all configure demo test lint package clean

build: configure
	cmake --build build --parallel $(JOBS) --target tenantdb tenantdb-load

demo: build
	scripts/install-packages packaging/demo-packages.txt
	PYTHONPATH=tests /usr/bin/python3 bench/demo.py

test: build-all
	ctest --test-dir build --parallel $(TEST_JOBS) --output-on-failure
	/usr/bin/python3 -m pytest --numprocesses $(TEST_JOBS) --durations 10

lint: build-all
	scripts/install-packages packaging/lint-packages.txt
	scripts/lint

package: build
	scripts/install-packages packaging/debian-packages.txt
	cpack --config build/CPackConfig.cmake

clean:
	rm -rf build

configure:
	scripts/install-packages packaging/build-packages.txt
	cmake -S . -B build -G Ninja

build-all: configure
	scripts/install-packages packaging/demo-packages.txt packaging/test-packages.txt
	cmake --build build --parallel $(JOBS)
