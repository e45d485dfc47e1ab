// Cancel-on-disconnect: how a member's session ends in the log.
import assert from 'node:assert/strict';
import { setTimeout as sleep } from 'node:timers/promises';
import {
  account, connectRaw, endOutage, formatLogin, formatPacket, leaderPid, logIn, readLog, sendOrders,
  startGateway, startOutage, waitForMessages, waitUntil,
} from './fixture.js';

const listCloses = () =>
  readLog().filter(({ event }) => event === 'closed').map(({ client, cause }) => [client, cause]);

// The idle member's session is the older one, so without renewals it would expire first.
// LeaseScenario checks the limit of 15 s in simulated time.
async function checkLeaseExpiry({ shouldKillLeader }) {
  const [killed, surviving] = [await startGateway(0), await startGateway(1)];
  const idleMember = await logIn(surviving.orderPort, 'C00000', 1);
  await logIn(killed.orderPort, account, 1);
  if (shouldKillLeader) {
    process.kill(leaderPid, 'SIGKILL');
    // This session outlasts every renewal that preceded the failover.
    await logIn(killed.orderPort, 'C00002', 1);
  }
  const expiredClients = shouldKillLeader ? [1, 2] : [1];
  await killed.stop('SIGKILL');
  await waitUntil(async () => (await sleep(500), listCloses().length >= expiredClients.length));
  sendOrders(idleMember, 1, 1);
  await waitForMessages(idleMember, 1);
  assert.deepEqual(listCloses().sort(), expiredClients.map((client) => [client, 'lease_expired']));
}

export default {
  async closeSessionsBeforeExitOnSigterm() {
    const gateway = await startGateway();
    const member = await connectRaw(gateway.orderPort);
    member.socket.write(formatLogin());
    await waitUntil(() => member.packets.length > 0);
    member.socket.write(formatPacket('U', 'order'));
    await waitUntil(() => member.packets.some((packet) => packet.startsWith('SA')));
    assert.equal(await gateway.stop('SIGTERM'), 0);
    await waitUntil(() => member.isClosed);
    assert.equal(member.packets.at(-1), '+the gateway is shutting down');
    // The successor finds the session handed over, and not open.
    await logIn((await startGateway()).orderPort, account, 2);
    assert.deepEqual(listCloses(), [[1, 'handed_over']]);
  },

  expireOnlyTheSessionsOfKilledGateway: () => checkLeaseExpiry({ shouldKillLeader: false }),
  keepLiveSessionThroughFailover: () => checkLeaseExpiry({ shouldKillLeader: true }),

  // The outage outlasts the 30 s for which the gateway keeps a closing socket.
  async refuseUnsentOrdersAndCloseAfterDisconnectInOutage() {
    const orderCount = 200;
    const member = await logIn((await startGateway()).orderPort, account, 1);
    startOutage();
    sendOrders(member, 1, orderCount, 8192);
    member.client.logout(() => member.client.end());
    await sleep(33_000);
    endOutage();
    await waitUntil(async () => (await sleep(200), listCloses().length > 0));
    assert.deepEqual(listCloses(), [[1, 'closed_by_client']]);
    // At most 256 KiB and one entry are in flight.
    assert(readLog().filter(({ payload }) => payload).length <= 40);
    assert.equal(readLog().at(-1).event, 'closed');
  },

  async closeSilentMemberAfterRequestedHeartbeatTimeout() {
    const member = await connectRaw((await startGateway()).orderPort);
    member.socket.write(formatLogin({ timeout: ' 2000' }));
    await waitUntil(() => member.isClosed);
    assert.match(member.packets.join('|'), /^A.{30}(\|H){0,3}\|\+.*heartbeat timeout of 2000 ms$/);
    await waitUntil(() => listCloses().length > 0);
    assert.deepEqual(listCloses(), [[1, 'heartbeat_timeout']]);
  },
};
