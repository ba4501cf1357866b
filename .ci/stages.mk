# The order and priority of the stages of .ci/run. The stage NAME is the function NAME of .ci/stage.

# These run real networks, which must keep up with their blocks.
NETWORK_STAGES = test_packages test_scenarios test_processes test_servers test_with_tools test_javascript
# These only compute, so they get only the processor time that no other process uses.
IDLE_STAGES = lint_rust lint_scripts lint_javascript test_computation test_mutations
STAGES = install_tools build_rust build_javascript build_test_system $(NETWORK_STAGES) $(IDLE_STAGES)

.PHONY: all $(STAGES)
all: $(STAGES)

build_test_system lint_scripts: install_tools
lint_javascript: install_tools build_javascript
$(NETWORK_STAGES) test_computation: install_tools build_rust
test_javascript test_packages: build_javascript
test_packages: build_test_system

$(IDLE_STAGES): private LAUNCHER = chrt --idle 0
# Each runs up to 12 networks, and many more can saturate one disk with their fsyncs. So they take turns.
test_servers test_processes test_scenarios: private LAUNCHER = flock --close $(LOG_DIRECTORY)

# Cargo would take its job limit from MAKEFLAGS.
$(STAGES):
	@env --unset MAKEFLAGS --unset MFLAGS $(LAUNCHER) .ci/stage $@
