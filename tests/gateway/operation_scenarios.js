// What the gateway's operator sees and does.
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { cpSync, readdirSync, readFileSync, rmSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import {
  account, connectRaw, directory, editLogins, endOutage, formatLogin, formatPacket, formatUsername,
  listNumbers, logIn, logInAndOut, ports, program, runCommand, sendOrders, startGateway, startOutage,
  startProcess, waitForIndex, waitForMessages, waitUntil,
} from './fixture.js';

async function reloadLogins(gateway, transform, expectedLogText) {
  editLogins(transform);
  gateway.child.kill('SIGHUP');
  await waitUntil(() => gateway.log.includes(expectedLogText));
}

async function pauseProcess(child) {
  child.kill('SIGSTOP');
  await waitUntil(() => readdirSync(`/proc/${child.pid}/task`).every(
    (id) => readFileSync(`/proc/${child.pid}/task/${id}/stat`, 'utf8').includes(') T ')));
}

export default {
  async addAndRemoveMembersWithoutRestart() {
    const gateway = await startGateway();
    const unchanged = await logIn(gateway.orderPort, 'C00000', 1);
    const removed = await logIn(gateway.orderPort, account, 1);
    const validText = readFileSync(`${directory}/gateway.toml`, 'utf8');
    await reloadLogins(gateway, (text) => `invalid\n${text}`, 'the logins are unchanged');
    await reloadLogins(
      gateway, (text) => text.replace('invalid', 'messages.engines = [2]'), 'restart the gateway');
    const addFeeds = (...settings) => () => settings.reduce(
      (text, line, index) => `${text}[[feeds]]\nusername = "D${index}"\npassword = "X"\n${line}\n`, validText);
    await reloadLogins(gateway, addFeeds('drop_copy = []'), 'must list at least one client');
    await reloadLogins(
      gateway, addFeeds(...listNumbers(17).map((id) => `drop_copy = [${id}]`)), 'at most 16 different');
    editLogins(() => validText);
    assert(!removed.isClosed);

    const publicKey = runCommand(['keygen', '--client', 500]).trim();
    const operatorDirectory = `${directory}/operator`;
    for (const path of ['cluster.toml', 'keys/operator.key']) {
      cpSync(`${directory}/${path}`, `${operatorDirectory}/${path}`);
    }
    execFileSync(program, ['admin', 'add-client', '--client', 500, '--public-key', publicKey,
      '--cluster', operatorDirectory]);
    await reloadLogins(gateway, (text) => text
      .replace(account, 'NEW').replace('client = 1\n', 'client = 500\n'), 'reloaded');
    for (const member of [unchanged, await logIn(gateway.orderPort, 'NEW', 1)]) {
      sendOrders(member, 1, 1);
      await waitForMessages(member, 1);
    }
    await waitUntil(() => removed.isClosed);
  },

  async useOneDescriptorPerMember() {
    const [memberCount, replicaCount] = [15, 5];
    const { child, orderPort } = await waitForIndex(await startGateway(0, ['--threads', 1]));
    const countDescriptors = () => readdirSync(`/proc/${child.pid}/fd`).length;
    const initialCount = countDescriptors();
    await Promise.all(listNumbers(memberCount).map(async (clientId) => {
      const member = await logIn(orderPort, formatUsername(clientId), 1);
      sendOrders(member, 1, 1);
      await waitForMessages(member, 1);
    }));
    // Each replica needs at most one connection and one datagram socket.
    assert(countDescriptors() - initialCount <= memberCount + 2 * replicaCount);
  },

  async exportValidMetricsAndFollowOutageInHealth() {
    const metricsPort = ports.at(-1);
    const get = (path) => fetch(`http://127.0.0.1:${metricsPort}/${path}`);
    const waitForHealth = (status) =>
      waitUntil(async () => (await sleep(100), (await get('health')).status === status));
    const { orderPort } = await startGateway(0, ['--metrics-port', metricsPort]);
    const member = await logIn(orderPort, account, 1);
    sendOrders(member, 1, 7);
    await waitForMessages(member, 7);
    await waitForHealth(200);
    const metrics = await (await get('metrics')).text();
    execFileSync('promtool', ['check', 'metrics'], { input: metrics });
    for (const sample of ['orders_total 7', 'connections 1', 'logins_total{result="accepted"} 1']) {
      assert(metrics.includes(`\nfenceline_gateway_${sample}\n`), metrics);
    }
    startOutage();
    await waitForHealth(503);
    endOutage();
    await waitForHealth(200);
  },

  async attributeDelayToPausedGateway() {
    const username = 'A"\\}';
    editLogins((text) => text.replace(/"C00001"\npassword = ".*"/, `'${username}'\npassword = "SECRET"`));
    const gateway = await startGateway(0, ['--metrics-port', ports.at(-1)]);
    const { socket, packets } = await connectRaw(gateway.orderPort);
    socket.write(formatLogin({ username: username.toLowerCase(), password: 'SECRET' }));
    await waitUntil(() => packets[0]?.startsWith('A'));
    await pauseProcess(gateway.child);
    socket.write(formatPacket('U', 'order'));
    await sleep(300);
    gateway.child.kill('SIGCONT');
    await waitUntil(() => packets.some((packet) => packet[0] === 'S'));
    await waitUntil(() => /waited \d{3,} ms for this gateway/.test(gateway.log));
    const metrics = await (await fetch(`http://127.0.0.1:${ports.at(-1)}/metrics`)).text();
    execFileSync('promtool', ['check', 'metrics'], { input: metrics });
    const label = `{account=${JSON.stringify(username)}}`;
    for (const sample of [
      `account_logins_total${label} 1`, `account_orders_total${label} 1`, `account_order_bytes_total${label} 5`,
      ...['read_delay', 'order_latency'].flatMap(
        (name) => [`${name}_seconds_bucket{le="0.2"} 0`, `${name}_seconds_count 1`]),
    ]) {
      assert(metrics.includes(`\nfenceline_gateway_${sample}\n`), `${sample} in ${metrics}`);
    }
  },

  // Only the unit's ports and cluster directory are replaced.
  async runCommandsOfUnitFileAndLogEachConnection() {
    const unit = readFileSync(
      new URL('../../packaging/systemd/fenceline-gateway.service', import.meta.url), 'utf8');
    const options = unit.match(/^Environment="GATEWAY_OPTIONS=(.*)"$/m)[1]
      .replace(/750(\d)/g, (_, index) => ports[index]);
    const command = unit.match(/^ExecStart=fenceline (.*)$/m)[1]
      .replace(' --cluster /var/lib/fenceline', '').replace('$GATEWAY_OPTIONS', options);
    const gateway = startProcess(program, command.split(' '));
    await waitUntil(() => gateway.log.includes('started, version'));
    const { client } = await logIn(ports[0], account, 1);
    client.logout(() => client.end());
    execFileSync('sh', ['-c', unit.match(/^ExecReload=(.*)$/m)[1]],
      { env: { MAINPID: gateway.child.pid } });
    for (const text of ['C00001 from 127.0.0.1: logged in at sequence number 1',
      'C00001 from 127.0.0.1: closed: the member logged out', 'reloaded 16 accounts']) {
      await waitUntil(() => gateway.log.includes(text));
    }
  },

  async throttleWrongPasswords() {
    const gateway = await startGateway();
    const measureLogin = async (login) => {
      const startTime = Date.now();
      return { answer: await logInAndOut(gateway.orderPort, login), duration: Date.now() - startTime };
    };
    const startTime = Date.now();
    const results = await Promise.all(
      Array.from({ length: 200 }, () => measureLogin({ password: 'WRONG' })));
    assert(results.every(({ answer }) => answer.startsWith('JA|+wrong username')));
    const promptCount = results.filter(({ duration }) => duration < 990).length;
    assert(promptCount <= 5 + (Date.now() - startTime) / 1000, `${promptCount}`);
    // A prompt acceptance would tell a guesser the result of each delayed attempt.
    const { answer, duration } = await measureLogin({});
    assert(answer.startsWith('A') && duration >= 990, `${answer} after ${duration} ms`);
    await logIn(gateway.orderPort, 'C00000', 1);

    await logInAndOut(gateway.orderPort, { username: 'a\nb', password: 'WRONG' });
    await waitUntil(() => gateway.log.includes('"a\\nb" from 127.0.0.1: login rejected'));
    assert.doesNotMatch(gateway.log, /WRONG/);
  },

  async throttleWrongPasswordsOfOneRound() {
    const gateway = await startGateway();
    const connections = await Promise.all(listNumbers(20).map(() => connectRaw(gateway.orderPort)));
    // Its answer shows that the gateway has accepted the earlier connections.
    await logInAndOut(gateway.orderPort);
    await pauseProcess(gateway.child);
    connections.forEach(({ socket }) => socket.write(formatLogin({ password: 'WRONG' })));
    gateway.child.kill('SIGCONT');
    await waitUntil(() => connections.every(({ isClosed }) => isClosed));
    assert.equal(gateway.log.match(/login rejected/g).length, 5);
  },

  async limitConcurrentPasswordGuesses() {
    const { orderPort } = await startGateway();
    const startTime = Date.now();
    const answers = await Promise.all(
      listNumbers(100).map((number) => logInAndOut(orderPort, { password: `WRONG${number}` })));
    assert(answers.every((answer) => answer.startsWith('JA|+wrong username')));
    // A burst of 25, and then 25 a second.
    assert(Date.now() - startTime >= 2990, `100 guesses took ${Date.now() - startTime} ms`);
    await logIn(orderPort, account, 1);
  },

  async keepLocalPathsInTheLog() {
    rmSync(`${directory}/keys/client-1.key`);
    const gateway = await startGateway();
    assert.match(await logInAndOut(gateway.orderPort), /^JS\|\+[^/]*$/);
    await waitUntil(() => gateway.log.includes(`${directory}/keys/client-1.key`));
  },
};
