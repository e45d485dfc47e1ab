// The engines' messages. Client 2 is the example engine; clients 0 and 1 are members.
import assert from 'node:assert/strict';
import { cpSync, rmSync } from 'node:fs';
import {
  account, directory, editLogins, engineProgram, getSlot, logIn, logInAndOut, readLog, runCommand,
  sendOrders, startGateway, startProcess, waitForIndex, waitForMessages, waitUntil,
} from './fixture.js';
import { isSlotRemoved, removeOldHistory } from './replay_scenarios.js';

const startEngine = (clientId = 2) => startProcess(engineProgram, ['--client', clientId]);
const send = (session, order) => session.client.send(Buffer.from(order));
// A combined stream, with each answer as its order number.
const describeMessages = (...sessions) => sessions.flatMap(({ messages }) => messages).map((message) =>
  message[0] === 'A'.charCodeAt(0) ? Number(message.readBigUInt64BE(9)) : message.toString());

function configureMessages() {
  editLogins((text) => `[messages]\nengines = [2]\n${text}
[[feeds]]\nusername = "DROP1"\npassword = "SECRET"\nclient = 1\n`
    .replace('client = 0\n', '$&stream = "messages"\n')
    .replace('client = 1\n', '$&stream = "combined"\n'));
}

export default {
  async deliverFillsOnceAcrossEngineTakeoverAndGatewayRestart() {
    configureMessages();
    let gateway = await startGateway();
    const firstEngine = startEngine();
    const seller = await logIn(gateway.orderPort, 'C00000', 1);
    const buyer = await logIn(gateway.orderPort, account, 1);
    send(seller, 'SELL 10 100');
    send(buyer, 'BUY 10 100');
    await Promise.all([waitForMessages(seller, 1), waitForMessages(buyer, 2)]);

    // The standby sends these fills after the first engine's lease has expired.
    startEngine();
    await firstEngine.stop('SIGKILL');
    send(seller, 'SELL 7 101');
    send(buyer, 'BUY 7 101');
    await waitUntil(() => readLog().filter(({ payload }) => /^(BUY|SELL)/.test(payload)).length === 4);
    await gateway.stop('SIGKILL');
    await waitUntil(() => seller.isClosed && buyer.isClosed);
    gateway = await startGateway();
    const laterSeller = await logIn(gateway.orderPort, 'C00000', seller.messages.length + 1);
    const laterBuyer = await logIn(gateway.orderPort, account, buyer.messages.length + 1);
    await Promise.all([
      waitForMessages(laterSeller, 1), waitForMessages(laterBuyer, 4 - buyer.messages.length)]);

    // A duplicate would precede the fills of this trade.
    send(laterSeller, 'SELL 1 102');
    send(laterBuyer, 'BUY 1 102');
    await Promise.all([
      waitForMessages(laterSeller, 2), waitForMessages(laterBuyer, 6 - buyer.messages.length)]);
    const fills = ['FILL 1 10 100', 'FILL 2 7 101', 'FILL 3 1 102'];
    assert.deepEqual(describeMessages(seller, laterSeller), fills);
    assert.deepEqual(
      describeMessages(buyer, laterBuyer), fills.flatMap((fill, index) => [index + 1, `M${fill}`]));

    const otherGateway = await startGateway(1);
    const replay = await logIn(otherGateway.orderPort, account, 1);
    const dropCopy = await logIn(otherGateway.feedPort, 'DROP1', 2);
    await Promise.all([waitForMessages(replay, 6), waitForMessages(dropCopy, 2)]);
    assert.deepEqual(replay.messages, [...buyer.messages, ...laterBuyer.messages]);
    assert.equal(replay.session, buyer.session);
    assert.deepEqual(describeMessages(dropCopy), fills.slice(1));
  },

  async deliverOnlyOwnMessagesOfConfiguredEngines() {
    configureMessages();
    const { orderPort } = await startGateway();
    const buyer = await logIn(orderPort, account, 1);
    const defaultMember = await logIn(orderPort, 'C00003', 1);
    startEngine(4);
    send(defaultMember, 'SELL 5 100');
    send(buyer, 'BUY 5 100');
    await waitUntil(() => readLog().filter(({ client, event }) => client === 4 && !event).length === 2);
    startEngine();
    await waitUntil(() => readLog().filter(({ client, event }) => client === 2 && !event).length === 2);
    for (const member of [buyer, defaultMember]) send(member, 'last');
    await Promise.all([waitForMessages(buyer, 3), waitForMessages(defaultMember, 2)]);
    assert.deepEqual(describeMessages(buyer), [1, 'MFILL 1 5 100', 2]);
    assert.deepEqual(defaultMember.messages.map(({ length }) => length), [9, 9]);
    assert.equal((await logIn(orderPort, 'C00000', 0)).sequenceNumber, 1);
    assert.match(await logInAndOut(orderPort, { session: defaultMember.session }), /^JS\|/);
  },

  async resendExactlyOnceOnCombinedStream() {
    const orderCount = 4000;
    configureMessages();
    startEngine();
    const formatOrder = (number) => `${number % 2 ? 'BUY' : 'SELL'} ${Math.ceil(number / 2)} 100`;
    const sendFrom = (session, firstNumber, lastNumber) => {
      for (let number = firstNumber; number <= lastNumber; number++) send(session, formatOrder(number));
    };
    const listAnswers = (...sessions) => describeMessages(...sessions).filter(Number.isInteger);
    const gateway = await startGateway();
    const first = await logIn(gateway.orderPort, account, 1);
    sendFrom(first, 1, 1000);
    await waitForMessages(first, 1001);
    sendFrom(first, 1001, 3000);
    await gateway.stop('SIGKILL');
    await waitUntil(() => first.isClosed);

    const { orderPort } = await startGateway(1);
    const { sequenceNumber: endNumber } = await logIn(orderPort, account, 0);
    const second = await logIn(orderPort, account, first.messages.length + 1);
    await waitForMessages(second, endNumber - 1 - first.messages.length);
    sendFrom(second, listAnswers(first, second).length + 1, orderCount);
    await waitUntil(() => listAnswers(first, second).length >= orderCount);
    const orders = readLog().filter(({ client, event }) => client === 1 && !event);
    assert.deepEqual(orders.map(({ payload }) => payload), listAnswers(first, second).map(formatOrder));
    assert.equal(orders.length, orderCount);
  },

  async keepMessageNumbersBeyondRetentionOrRefuse() {
    configureMessages();
    const gateway = await startGateway();
    const first = await logIn(gateway.orderPort, account, 1);
    sendOrders(first, 1, 3);
    await waitForMessages(first, 3);
    const lastSlot = await removeOldHistory(gateway);
    assert.equal((await logIn(gateway.orderPort, account, 0)).sequenceNumber, 4);
    await gateway.stop('SIGTERM');

    let other = await startGateway(1);
    assert.match(await logInAndOut(other.orderPort, { sequence: '0' }), /^JS\|\+messages are numbered from slot 1,/);
    await other.stop('SIGTERM');
    rmSync(other.indexDirectory, { recursive: true });
    cpSync(gateway.indexDirectory, other.indexDirectory, { recursive: true });
    other = await startGateway(1);
    const replay = await logIn(other.orderPort, account, 1);
    await waitForMessages(replay, 3);
    assert.deepEqual(replay.messages, first.messages);

    await other.stop('SIGTERM');
    editLogins((text) => text.replace('engines', `first_slot = ${lastSlot + 1}\n$&`));
    const renumbered = await logIn((await startGateway(1)).orderPort, account, 1);
    sendOrders(renumbered, 4, 4);
    await waitForMessages(renumbered, 1);
    assert.deepEqual([describeMessages(renumbered), renumbered.messages.map(getSlot)], [[4], [lastSlot + 1]]);
    assert.notEqual(renumbered.session, first.session);
  },

  // Logins fill the log without taking slots, until retention has removed the last slot too.
  async keepIndexWhenRetentionReachesTheEndOfAnIdleLog() {
    configureMessages();
    const gateway = await startGateway();
    const first = await logIn(gateway.orderPort, account, 1);
    sendOrders(first, 1, 3);
    await waitForMessages(first, 3);
    await waitUntil(async () => {
      await logInAndOut(gateway.orderPort, { username: 'C00003' });
      return isSlotRemoved(3);
    });
    await gateway.stop('SIGTERM');
    const { orderPort, feedPort } = await startGateway();
    assert.equal((await logIn(orderPort, account, 0)).sequenceNumber, 4);
    assert.equal((await logIn(feedPort, 'FEED', 0)).sequenceNumber, 4);
  },

  // The next two run before and after a restore that abandons the second order.
  async indexOrdersAcrossBackup() {
    configureMessages();
    const gateway = await startGateway();
    const member = await logIn(gateway.orderPort, account, 1);
    sendOrders(member, 1, 1);
    await waitForMessages(member, 1);
    runCommand(['backup', '--output', `${directory}/backup`]);
    sendOrders(member, 2, 2);
    await waitForMessages(member, 2);
    await gateway.stop('SIGTERM');
  },

  async rebuildIndexOfAbandonedHistory() {
    const gateway = await waitForIndex(await startGateway());
    assert.match(gateway.log, /shares only the first 1 slots/);
    const member = await logIn(gateway.orderPort, account, 1);
    sendOrders(member, 2, 2);
    await waitForMessages(member, 2);
    assert.deepEqual(member.messages.map(getSlot), [1, 4]);
  },
};
