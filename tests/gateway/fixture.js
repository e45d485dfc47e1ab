// Processes and SoupBinTCP connections on the cluster that gateway_test.cpp started.
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFileSync, writeFileSync } from 'node:fs';
import net from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import soupbintcp from 'soupbintcp';

export const { program, engineProgram, directory, ports, leaderPid, memoryPids } =
  JSON.parse(process.argv[2]);
export const account = 'C00001';
const host = '127.0.0.1';
const loginsPath = `${directory}/gateway.toml`;

export async function waitUntil(condition) {
  const deadline = Date.now() + 60_000;
  while (!(await condition())) {
    if (Date.now() > deadline) throw new Error(`timeout: ${condition}`);
    await sleep(2);
  }
}

// ---- The cluster ----

export const startOutage = () => memoryPids.forEach((pid) => process.kill(pid, 'SIGSTOP'));
export const endOutage = () => memoryPids.forEach((pid) => process.kill(pid, 'SIGCONT'));

export function runCommand(commandArguments, input = '') {
  return execFileSync(program, [...commandArguments, '--cluster', directory],
    { input, encoding: 'utf8', maxBuffer: 1 << 28 });
}

// The slots and session events of the whole log.
export function readLog() {
  const output = runCommand(['tail', '--from', 1, '--no-follow', '--json', '--events']);
  return output.split('\n').filter(Boolean).map(JSON.parse);
}

export function startProcess(path, processArguments) {
  const child = spawn(path, [...processArguments, '--cluster', directory]);
  const exit = once(child, 'exit');
  process.on('exit', () => child.kill('SIGKILL'));
  // stop returns the exit code.
  const handle = { child, log: '', stop: async (signal) => child.kill(signal) && (await exit)[0] };
  child.stderr.on('data', (chunk) => (handle.log += chunk)).pipe(process.stderr);
  child.stdout.resume();
  return handle;
}

export async function startGateway(index = 0, extraArguments = []) {
  const [orderPort, feedPort] = ports.slice(2 * index);
  const gateway = startProcess(
    program, ['gateway', '--order-port', orderPort, '--feed-port', feedPort, ...extraArguments]);
  await once(gateway.child.stdout, 'data');
  const indexDirectory = `${directory}/data/gateway-${orderPort}`;
  return Object.assign(gateway, { orderPort, feedPort, indexDirectory });
}

export async function waitForIndex(gateway) {
  await waitUntil(() => gateway.log.includes('the index is ready'));
  return gateway;
}

// ---- gateway.toml ----

export const formatUsername = (clientId) => `C${String(clientId).padStart(5, '0')}`;

export function getPassword(username) {
  return readFileSync(loginsPath, 'utf8').match(`username = "${username}"\npassword = "(.*)"`)[1];
}

export function editLogins(transform) {
  writeFileSync(loginsPath, transform(readFileSync(loginsPath, 'utf8')));
}

// ---- The unmodified npm client ----

export const getSlot = (message) => Number(message.readBigUInt64BE(1));
export const listNumbers = (count) => Array.from({ length: count }, (_, index) => index + 1);

// Records what the client receives. Like a member, it retries while the session is not available.
export async function logIn(port, username, requestedSequenceNumber, attemptCount = 10) {
  const client = new soupbintcp.Client({ host, port });
  const session = { client, messages: [], hasEndOfSession: false, isClosed: false };
  client.on('message', (message) => session.messages.push(Buffer.from(message)));
  client.on('ending', () => (session.hasEndOfSession = true));
  for (const event of ['end', 'error']) client.on(event, () => (session.isClosed = true));
  await once(client, 'connect');
  const password = getPassword(username);
  client.login({ username, password, requestedSession: '', requestedSequenceNumber });
  const answer = await new Promise((resolve) => client.on('accept', resolve).on('reject', resolve));
  if (!answer.rejectReasonCode) return Object.assign(session, answer);
  if (answer.rejectReasonCode !== 'S' || attemptCount === 1) throw new Error(`${username} is rejected`);
  return logIn(port, username, requestedSequenceNumber, attemptCount - 1);
}

export function sendOrders(session, firstNumber, lastNumber, size = 0) {
  for (let number = firstNumber; number <= lastNumber; number++) {
    session.client.send(Buffer.from(`order ${number}`.padEnd(size)));
  }
}

export const waitForMessages = (session, count) => waitUntil(() => session.messages.length >= count);

// ---- Arbitrary bytes ----

export const removeHeartbeats = (packets) => packets.filter((packet) => packet !== 'H');

export function formatPacket(type, payload = '') {
  const packet = Buffer.from(`\0\0${type}${payload}`, 'latin1');
  packet.writeUInt16BE(packet.length - 2);
  return packet;
}

export function formatLogin({
  username = account, password = getPassword(username), session = '', sequence = '1', timeout = '',
} = {}) {
  return formatPacket(
    'L', username.padEnd(6) + password.padEnd(10) + session.padEnd(10) + sequence.padStart(20) + timeout);
}

// A connection that records each packet as its type and payload.
export function recordPackets(socket) {
  const connection = { socket, packets: [], isClosed: false };
  let input = Buffer.alloc(0);
  socket.on('data', (chunk) => {
    input = Buffer.concat([input, chunk]);
    while (input.length >= 2 && input.length >= 2 + input.readUInt16BE()) {
      const end = 2 + input.readUInt16BE();
      connection.packets.push(input.toString('latin1', 2, end));
      input = input.subarray(end);
    }
  });
  socket.on('close', () => (connection.isClosed = true));
  return connection;
}

export async function connectRaw(port) {
  const connection = recordPackets(net.connect({ host, port, noDelay: true }));
  await once(connection.socket, 'connect');
  return connection;
}

// Sends `packets` once `firstPacket` is accepted. Returns the packets that arrive until the gateway
// closes the connection, separated by '|'.
export async function exchangePackets(port, firstPacket, ...packets) {
  const connection = await connectRaw(port);
  connection.socket.write(firstPacket);
  await waitUntil(() => connection.isClosed || connection.packets.length > 0);
  if (connection.packets[0]?.startsWith('A') && packets.length > 0) {
    connection.socket.write(Buffer.concat(packets));
  }
  await waitUntil(() => connection.isClosed);
  return removeHeartbeats(connection.packets).join('|');
}

export const logInAndOut = (port, login) =>
  exchangePackets(port, Buffer.concat([formatLogin(login), formatPacket('O')]));
