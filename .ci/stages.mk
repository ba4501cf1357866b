# The order and priority of the stages of .ci/run. The stage NAME is the function NAME of .ci/stage.

# These run real networks, which must keep up with their blocks.
NETWORK_STAGES = test_packages test_scenarios test_processes test_servers test_with_tools test_javascript
# These race no clock, and stay off a quarter of the cores (journal/measurements/test-time.md).
COMPUTE_STAGES = test_readme lint_rust lint_scripts lint_javascript test_simulator test_computation test_vectors test_bindings test_mutations test_storage_mutations
COMPUTE_CORES := $(shell python3 -c 'import os; cores = sorted(os.sched_getaffinity(0)); print(*cores[len(cores) // 4 :], sep=",")')
STAGES = install_tools build_rust build_javascript build_test_system $(NETWORK_STAGES) $(COMPUTE_STAGES)

.PHONY: all $(STAGES)
all: $(STAGES)

build_test_system lint_scripts test_vectors test_bindings: install_tools
lint_javascript: install_tools build_javascript
$(NETWORK_STAGES) test_simulator test_computation: install_tools build_rust
test_javascript test_packages: build_javascript
test_packages: build_test_system

$(COMPUTE_STAGES): private LAUNCHER = taskset --cpu-list $(COMPUTE_CORES) nice --adjustment 5
# Each runs up to 12 networks, and many more can saturate one disk with their fsyncs. So they take turns.
test_servers test_processes test_scenarios test_javascript: private LAUNCHER = flock --close $(LOG_DIRECTORY)

# Cargo would take its job limit from MAKEFLAGS.
$(STAGES):
	@env --unset MAKEFLAGS --unset MFLAGS $(LAUNCHER) .ci/stage $@
