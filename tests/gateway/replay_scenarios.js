// Replays of an account's answers, from the index and from the replicas.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { readdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import net from 'node:net';
import {
  account, connectRaw, directory, exchangePackets, formatLogin, formatPacket, formatUsername, getSlot,
  listNumbers, logIn, logInAndOut, removeHeartbeats, runCommand, sendOrders, startGateway,
  waitForIndex, waitForMessages, waitUntil,
} from './fixture.js';

// True once no memory node has `slot`.
export async function isSlotRemoved(slot) {
  const metricsPorts = readFileSync(`${directory}/cluster.toml`, 'utf8').match(/(?<=metrics_port = )\d+/g);
  const texts = await Promise.all(
    metricsPorts.map(async (port) => (await fetch(`http://127.0.0.1:${port}/metrics`)).text()));
  const removedSlots = texts.join('').match(/(?<=^fenceline_retention_slot )\d+/gm);
  return removedSlots.every((removedSlot) => Number(removedSlot) >= slot);
}

// Trades as client 3 until retention has removed slot 3. Returns the last slot.
export async function removeOldHistory({ orderPort }) {
  const member = await logIn(orderPort, 'C00003', 0);
  await waitUntil(async () => {
    const orderCount = member.messages.length + 8;
    sendOrders(member, 1, 8, 8192);
    await waitForMessages(member, orderCount);
    return isSlotRemoved(3);
  });
  return getSlot(member.messages.at(-1));
}

const listSlots = (packets) => packets.filter((packet) => packet[0] === 'S')
  .map((packet) => getSlot(Buffer.from(packet.slice(1), 'latin1')));

async function trade(port, firstNumber, lastNumber) {
  const member = await logIn(port, account, 0);
  assert.equal(member.sequenceNumber, firstNumber);
  sendOrders(member, firstNumber, lastNumber);
  await waitForMessages(member, lastNumber - firstNumber + 1);
}

async function replaySlots(port, firstNumber, count) {
  const member = await logIn(port, account, firstNumber);
  await waitForMessages(member, count);
  return member.messages.map(getSlot);
}

// Gives a new gateway a proxy to each memory node. Only its index uses them.
async function startGatewayWithMemoryProxies() {
  const proxy = { isStalled: false };
  const path = `${directory}/cluster.toml`;
  const original = readFileSync(path, 'utf8');
  let edited = original;
  for (const [line, port] of original.matchAll(/(?<=\[\[memory_nodes]][^[]*)\nport = (\d+)/g)) {
    const server = net.createServer((client) => {
      const node = net.connect({ host: '127.0.0.1', port: Number(port) });
      for (const [source, target] of [[client, node], [node, client]]) {
        source.on('data', (chunk) => (proxy.isStalled ? source.destroy() : target.write(chunk)));
        source.on('error', () => {}).on('close', () => target.destroy());
      }
    });
    await once(server.listen(0, '127.0.0.1'), 'listening');
    edited = edited.replace(line, `\nport = ${server.address().port}`);
  }
  writeFileSync(path, edited);
  const gateway = await startGateway();
  writeFileSync(path, original);
  return { gateway, proxy };
}

export default {
  async replayFromReplicasWhileIndexLags() {
    const { gateway, proxy } = await startGatewayWithMemoryProxies();
    await waitForIndex(gateway);
    proxy.isStalled = true;
    await trade(gateway.orderPort, 1, 3);
    // The first replay normally starts before the gateway notices the lag.
    assert.deepEqual(await replaySlots(gateway.orderPort, 1, 3), [1, 2, 3]);
    await waitUntil(() => gateway.log.split('the index is ready').at(-1).includes('the index lags'));
    assert.deepEqual(await replaySlots(gateway.orderPort, 1, 3), [1, 2, 3]);
    proxy.isStalled = false;
    await waitUntil(() => gateway.log.includes('the index is ready at slot 3'));
  },

  // The member reads nothing, so its replay of 12 MB cannot end.
  async commitOrdersDuringUnfinishedReplay() {
    const orderCount = 1_000_000;
    runCommand(['submit', '--client', 1], 'x\n'.repeat(orderCount));
    const { orderPort, feedPort } = await startGateway();
    const feed = await logIn(feedPort, 'FEED', 0);
    const { socket, packets } = await connectRaw(orderPort);
    socket.once('data', () => socket.pause().write(formatPacket('U', 'cancel'))).write(formatLogin());
    await waitForMessages(feed, 1);
    setInterval(() => socket.write(formatPacket('R')), 1000);
    socket.resume();
    await waitUntil(() => packets.length > orderCount + 1 && packets.at(-1) === 'H');
    const slots = listSlots(packets);
    assert.equal(slots.length, orderCount + 1);
    assert(slots.every((slot, index) => slot === index + 1));
  },

  async replayTenMembersAndAnswerTheirNewOrders() {
    const orderCount = 5000;
    const usernames = listNumbers(10).map(formatUsername);
    const gateway = await startGateway();
    const answers = await Promise.all(usernames.map(async (username) => {
      const member = await logIn(gateway.orderPort, username, 0);
      sendOrders(member, 1, orderCount);
      await waitForMessages(member, orderCount);
      return member.messages;
    }));
    await gateway.stop('SIGTERM');
    const { orderPort } = await startGateway();
    await Promise.all(usernames.map(async (username, index) => {
      const member = await logIn(orderPort, username, 1);
      sendOrders(member, orderCount + 1, orderCount + 1);
      await waitForMessages(member, orderCount + 1);
      assert.deepEqual(member.messages.slice(0, -1), answers[index]);
      assert(getSlot(member.messages.at(-1)) > usernames.length * orderCount);
    }));
  },

  // The subscribers read nothing, so their replays of 16 MB cannot end.
  async tradeDuringFourUnfinishedFeedReplays() {
    const slotCount = 2000;
    runCommand(['submit', '--client', 0], `${'x'.repeat(8192)}\n`.repeat(slotCount));
    const { orderPort, feedPort } = await startGateway(0, ['--threads', 1]);
    const feeds = await Promise.all(listNumbers(4).map(async () => {
      const feed = await connectRaw(feedPort);
      feed.socket.once('data', () => feed.socket.pause()).write(formatLogin({ username: 'FEED' }));
      setInterval(() => feed.socket.write(formatPacket('R')), 1000);
      await waitUntil(() => feed.socket.isPaused());
      return feed;
    }));
    await trade(orderPort, 1, 100);
    for (const { socket, packets } of feeds) {
      socket.resume();
      await waitUntil(() => removeHeartbeats(packets).length > slotCount + 100);
      assert.deepEqual(listSlots(packets), listNumbers(slotCount + 100));
    }
  },

  async tradeAndReplayWithoutStreamKey() {
    rmSync(`${directory}/keys/subscriber.key`);
    const { orderPort, feedPort } = await startGateway();
    await trade(orderPort, 1, 5000);
    const member = await logIn(orderPort, account, 1);
    sendOrders(member, 5001, 6000);
    await waitForMessages(member, 6000);
    assert.deepEqual(member.messages.map(getSlot), listNumbers(6000));
    assert.match(await logInAndOut(feedPort, { username: 'FEED' }), /^JS\|\+[^/]*$/);
  },

  async continueStoredIndexAndRebuildDamagedOne() {
    let gateway = await startGateway();
    await trade(gateway.orderPort, 1, 5000);
    assert.deepEqual(await replaySlots(gateway.orderPort, 1, 5000), listNumbers(5000));
    for (const firstSlot of [5001, 1]) {
      await gateway.stop('SIGTERM');
      for (const name of firstSlot === 1 ? readdirSync(gateway.indexDirectory) : []) {
        writeFileSync(`${gateway.indexDirectory}/${name}`, 'damaged'.repeat(1000));
      }
      gateway = await waitForIndex(await startGateway());
      assert(gateway.log.includes(`indexing from slot ${firstSlot}\n`));
      assert.deepEqual(await replaySlots(gateway.orderPort, 1, 5000), listNumbers(5000));
    }
  },

  async reportTruncatedHistoryAndKeepNumbers() {
    const gateway = await startGateway();
    await trade(gateway.orderPort, 1, 3);
    const lastSlot = await removeOldHistory(gateway);
    await trade(gateway.orderPort, 4, 4);
    assert.deepEqual(await replaySlots(gateway.orderPort, 1, 4), [1, 2, 3, lastSlot + 1]);

    const other = await waitForIndex(await startGateway(1));
    assert.match(await exchangePackets(other.orderPort, formatLogin()), /^A.{30}\|\+[^|]*retention[^|]*$/);
    assert.deepEqual(await replaySlots(other.orderPort, 4, 1), [lastSlot + 1]);
    await trade(other.orderPort, 5, 5);
  },
};
