// SoupBinTCP itself: logins, rejections, heartbeats and the resend procedure.
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import {
  account, connectRaw, directory, endOutage, exchangePackets, formatLogin, formatPacket,
  getPassword, getSlot, leaderPid, listNumbers, logIn, logInAndOut, removeHeartbeats, runCommand,
  sendOrders, startGateway, startOutage, waitForIndex, waitForMessages, waitUntil,
} from './fixture.js';

const getPayload = (feedMessage) => feedMessage.toString('latin1', 21);

export default {
  async surviveLeaderKillAndGatewayRestart() {
    const orderCount = 9000;
    let gateway = await startGateway();
    const firstFeed = await logIn(gateway.feedPort, 'FEED', 1);
    const first = await logIn(gateway.orderPort, account, 1);
    sendOrders(first, 1, 3000);
    await waitUntil(() => first.messages.length > 0);
    process.kill(leaderPid, 'SIGKILL');
    sendOrders(first, 3001, 4000);
    await waitUntil(() => first.messages.length === 4000 && firstFeed.messages.length === 4000);
    assert(!first.isClosed && !first.hasEndOfSession && !firstFeed.hasEndOfSession);
    sendOrders(first, 4001, 8000);
    await gateway.stop('SIGKILL');
    await waitUntil(() => first.isClosed && firstFeed.isClosed);

    gateway = await startGateway();
    const { sequenceNumber: firstMissingOrder } = await logIn(gateway.orderPort, account, 0);
    const second = await logIn(gateway.orderPort, account, first.messages.length + 1);
    const secondFeed = await logIn(gateway.feedPort, 'FEED', firstFeed.messages.length + 1);
    sendOrders(second, firstMissingOrder, orderCount);
    await waitUntil(() => first.messages.length + second.messages.length >= orderCount);
    await waitUntil(() => firstFeed.messages.length + secondFeed.messages.length >= orderCount);

    const numbers = listNumbers(orderCount);
    const answers = [...first.messages, ...second.messages];
    const feed = [...firstFeed.messages, ...secondFeed.messages];
    assert.deepEqual(answers.map(getSlot), numbers);
    assert.deepEqual(feed.map(getSlot), numbers);
    assert.deepEqual(feed.map(getPayload), numbers.map((number) => `order ${number}`));

    const otherGateway = await startGateway(1);
    const replay = await logIn(otherGateway.orderPort, account, 1);
    await waitUntil(() => replay.messages.length >= orderCount && second.isClosed);
    assert.deepEqual(replay.messages, answers);
    assert.equal(replay.session, first.session);
    assert.equal((await logIn(otherGateway.feedPort, 'FEED', 0)).sequenceNumber, orderCount + 1);
  },

  // A library client has used the account, and its second order was refused.
  async replayRefusedOrder() {
    const { messages } = await logIn((await startGateway()).orderPort, account, 1);
    await waitUntil(() => messages.some((message) => message.at(-1) === 2));
    assert.deepEqual(messages.map((message) => message.toString('latin1')),
      ['A\0\0\0\0\0\0\0\x01', 'J', 'A\0\0\0\0\0\0\0\x02']);
  },

  // The gateway is killed, so the session stays open.
  async sendThreeOrders() {
    const gateway = await startGateway();
    const session = await logIn(gateway.orderPort, account, 1);
    sendOrders(session, 1, 3);
    await waitUntil(() => session.messages.length === 3);
    await gateway.stop('SIGKILL');
  },

  async continueAfterThreeOrders() {
    const { orderPort } = await waitForIndex(await startGateway());
    assert.equal((await logIn(orderPort, account, 0)).sequenceNumber, 4);
    const session = await logIn(orderPort, account, 1);
    sendOrders(session, 4, 4);
    await waitUntil(() => session.messages.length === 4);
    assert.deepEqual(session.messages.slice(0, 3).map(getSlot), [1, 2, 3]);
  },

  async acceptSplitVersion4LoginAndRareHeartbeats() {
    const { socket, packets } = await connectRaw((await startGateway()).orderPort);
    const credentials = (account + getPassword(account)).toLowerCase();
    for (const byte of formatPacket('L', `${credentials}${' '.repeat(10)}${'1'.padEnd(20)}15000`)) {
      assert.deepEqual(packets, []);
      socket.write(Buffer.of(byte));
      await sleep(25);
    }
    await sleep(10_000);
    socket.write(Buffer.concat([formatPacket('R'), formatPacket('U', 'order')]));
    await waitUntil(() => removeHeartbeats(packets).length === 2);
    assert.match(packets[0], /^A[0-9a-f]{10} {19}1$/);
    assert.equal(removeHeartbeats(packets)[1], 'SA\0\0\0\0\0\0\0\x01');
  },

  async sendHeartbeatsDuringOutage() {
    const { socket, packets } = await connectRaw((await startGateway()).orderPort);
    socket.write(formatLogin());
    await waitUntil(() => packets.length > 0);
    startOutage();
    await waitUntil(() => packets.length > 1);
    socket.write(formatPacket('U', 'order'));
    await waitUntil(() => packets.length > 3);
    assert.deepEqual(packets.slice(1, 4), ['H', 'H', 'H']);
    endOutage();
    await waitUntil(() => packets.some((packet) => packet.startsWith('SA')));
  },

  async preferNewestLoginAndDropAbandonedOnes() {
    const { orderPort, feedPort } = await startGateway();
    const feed = await logIn(feedPort, 'FEED', 1);
    const sendLogin = async () => {
      const connection = await connectRaw(orderPort);
      connection.socket.write(formatLogin());
      await sleep(150);
      return connection;
    };
    const abandonLogin = async () => (await sendLogin()).socket.destroy();
    startOutage();
    const older = await sendLogin();
    for (let count = 0; count < 3; count++) await abandonLogin();
    const live = await sendLogin();
    await abandonLogin();
    await sleep(150);
    endOutage();

    await waitUntil(() => live.isClosed || (older.isClosed && live.packets.length > 0));
    assert(!live.isClosed, live.packets.join('|'));
    live.socket.write(Buffer.concat([formatPacket('U', 'first'), formatPacket('U', 'second')]));
    await waitUntil(() => live.isClosed || feed.messages.length >= 2);
    assert.deepEqual(feed.messages.map(getPayload), ['first', 'second']);
    assert.match(older.packets.join('|'), /^JS\|\+a newer login/);
  },

  // Generation 0 had 4 slots. A restore has kept 2, and assigned 3 more.
  async resumeFeedOnlyWithinKeptHistory() {
    const { orderPort, feedPort } = await startGateway();
    const clusterFile = readFileSync(`${directory}/cluster.toml`, 'utf8');
    const oldSession = clusterFile.match(/cluster_id = "(.{10})/)[1];
    const resumeFeed = (session, sequence) =>
      logInAndOut(feedPort, { username: 'FEED', session, sequence });
    for (const session of [oldSession, '']) {
      assert.match(await resumeFeed(session, '4'), /^JS\|\+.*only the first 2 slots/);
    }
    const newSession = (await resumeFeed(oldSession, '3')).match(/^A(.{10}) +3/)[1];
    assert.notEqual(newSession, oldSession);
    assert.equal((await logIn(orderPort, account, 0)).session, newSession);
    assert.match(await logInAndOut(orderPort, { session: oldSession }), /^JS\|/);
    assert.match(await resumeFeed(newSession, '5'), new RegExp(`^A${newSession} +5`));
  },

  async rejectLoginsDuringOutageAndWhenRevoked() {
    const { orderPort, feedPort } = await startGateway();
    runCommand(['admin', 'revoke-client', '--client', 0]);
    assert.match(await logInAndOut(orderPort, { username: 'C00000' }), /^JA\|\+.*revoked/);
    startOutage();
    const answers = [logInAndOut(orderPort), logInAndOut(feedPort, { username: 'FEED' })];
    for (const answer of await Promise.all(answers)) {
      assert.match(answer, /^JS\|\+the cluster is unavailable/);
    }
    endOutage();
  },

  async startBeyondTheEndAtTheNextMessage() {
    const { orderPort, feedPort } = await startGateway();
    runCommand(['submit', '--client', 0], 'first\nsecond\n');
    const feed = await logIn(feedPort, 'FEED', 1000);
    const member = await logIn(orderPort, account, 1000);
    assert.deepEqual([feed.sequenceNumber, member.sequenceNumber], [3, 1]);
    sendOrders(member, 1, 1);
    await waitForMessages(feed, 1);
    assert.deepEqual(feed.messages.map(getSlot), [3]);
  },

  async nameTheCauseOfEachRejection() {
    const { orderPort, feedPort } = await startGateway();
    const order = formatPacket('U', 'order');
    for (const [port, packets, expected] of [
      [orderPort, [Buffer.concat([formatLogin({ password: 'WRONGWRONG' }), order])], /^JA\|\+wrong username/],
      [orderPort, [Buffer.concat([formatLogin(), order])], /^JS\|\+an order preceded Login Accepted/],
      [feedPort, [formatLogin()], /^JA\|\+wrong username/],
      [orderPort, [formatLogin({ session: 'OTHER' })], /^JS\|\+request session/],
      [orderPort, [formatLogin({ sequence: 'x' })], /^JA\|\+the requested sequence number/],
      [orderPort, [formatLogin({ timeout: 'never' })], /^JA\|\+the heartbeat timeout/],
      [orderPort, [order], /^JA\|\+the first packet must be a Login Request$/],
      [orderPort, [formatLogin(), formatPacket('?')], /^A.{30}\|\+unexpected packet type 0x3f$/],
      [orderPort, [formatLogin(), order, formatPacket('U', 'x'.repeat(8193)), order],
        /^A.{30}\|SA.{8}\|\+.*8192/s],
    ]) {
      assert.match(await exchangePackets(port, ...packets), expected);
    }
  },

  async satisfyTsharkDissector() {
    const requests = [formatLogin(), formatPacket('U', 'order'), formatPacket('O')];
    const replies = await exchangePackets((await startGateway()).orderPort, ...requests);
    const formatDump = (direction, bytes) =>
      `${direction} 000000 ${bytes.toString('hex').replace(/../g, '$& ')}\n`;
    const input = requests.map((packet) => formatDump('I', packet))
      .concat(replies.split('|').map((packet) => formatDump('O', formatPacket(packet)))).join('');
    const capturePath = `${directory}/gateway.pcap`;
    execFileSync('text2pcap', ['-q', '-D', '-T', '40000,9000', '-', capturePath], { input });
    const summary = execFileSync(
      'tshark', ['-r', capturePath, '-d', 'tcp.port==9000,soupbintcp', '-V'], { encoding: 'utf8' });
    assert.deepEqual(summary.match(/(?<=^SoupBinTCP, ).*/gm), [
      'Login Request', 'Unsequenced Data', 'Logout Request', 'Login Accepted',
      'Sequenced Data, SeqNum=1',
    ]);
    assert.doesNotMatch(summary, /Malformed/);
  },
};
