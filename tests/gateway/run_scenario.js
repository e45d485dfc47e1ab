// Usage: node run_scenario.js <cluster description> <scenario>. See tests/cluster/gateway_test.cpp.
import disconnectScenarios from './disconnect_scenarios.js';
import messageScenarios from './message_scenarios.js';
import operationScenarios from './operation_scenarios.js';
import protocolScenarios from './protocol_scenarios.js';
import replayScenarios from './replay_scenarios.js';
import tlsScenarios from './tls_scenarios.js';

const scenarios = {
  ...disconnectScenarios, ...messageScenarios, ...operationScenarios, ...protocolScenarios,
  ...replayScenarios, ...tlsScenarios,
};
await scenarios[process.argv[3]]();
process.exit(0);
