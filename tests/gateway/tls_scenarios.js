// TLS on both ports, and peers that speak another protocol.
import assert from 'node:assert/strict';
import { execFileSync, spawn, spawnSync } from 'node:child_process';
import { once } from 'node:events';
import { copyFileSync, writeFileSync } from 'node:fs';
import net from 'node:net';
import { Duplex } from 'node:stream';
import { setTimeout as sleep } from 'node:timers/promises';
import tls from 'node:tls';
import {
  account, directory, formatLogin, formatPacket, getSlot, listNumbers, logIn, ports, program, readLog,
  recordPackets, removeHeartbeats, sendOrders, startGateway, waitForMessages, waitUntil,
} from './fixture.js';

const host = '127.0.0.1';

function createCertificate(name, keyOptions = ['-nodes']) {
  const [certificatePath, keyPath] = ['crt', 'key'].map((suffix) => `${directory}/${name}.${suffix}`);
  execFileSync('openssl', [
    'req', '-x509', '-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', ...keyOptions, '-subj',
    `/CN=${name}`, '-addext', `subjectAltName=IP:${host}`, '-out', certificatePath, '-keyout', keyPath,
  ], { stdio: 'ignore' });
  return { certificatePath, keyPath };
}

async function startTlsGateway(extraArguments = []) {
  const files = createCertificate('first');
  const gateway = await startGateway(
    0, ['--tls-cert', files.certificatePath, '--tls-key', files.keyPath, ...extraArguments]);
  return Object.assign(gateway, files);
}

// Returns a local port whose connections `openssl s_client` carries to `port`.
async function startTunnel(port, certificatePath, versionOption) {
  const server = net.createServer((socket) => {
    const child = spawn('openssl', [
      's_client', '-quiet', versionOption, '-connect', `${host}:${port}`, '-CAfile', certificatePath,
      '-verify_return_error', '-verify_ip', host,
    ], { stdio: ['pipe', 'pipe', 'inherit'] });
    process.on('exit', () => child.kill('SIGKILL'));
    child.stdout.pipe(socket).pipe(child.stdin);
  });
  await once(server.listen(0, host), 'listening');
  return server.address().port;
}

async function connectTls(gateway, options = {}) {
  const socket = tls.connect({ host, port: gateway.orderPort, rejectUnauthorized: false, ...options });
  const connection = recordPackets(socket);
  await once(socket, 'secureConnect');
  return connection;
}

async function logInOverTls(gateway, login) {
  const connection = await connectTls(gateway);
  connection.socket.write(formatLogin(login));
  await waitUntil(() => connection.packets[0]?.startsWith('A'));
  return connection;
}

async function expectCloseAndLogLine(gateway, port, bytes, expectedText) {
  gateway.log = '';
  const socket = net.connect({ host, port }).on('error', () => {}).resume();
  const startTime = Date.now();
  socket.write(bytes);
  await new Promise((resolve) => socket.on('close', resolve));
  // An incomplete login would end only after 30 s.
  assert(Date.now() - startTime < 15_000, `${bytes}`);
  await waitUntil(() => gateway.log.includes('login rejected'));
  assert.match(gateway.log, expectedText);
}

const countAnswers = (connection) => connection.packets.filter((packet) => packet[0] === 'S').length;
const readCloseCauses = () => readLog().filter(({ event }) => event === 'closed').map(({ cause }) => cause);

export default {
  async serveStockClientThroughOpensslWithBothTlsVersions() {
    const gateway = await startTlsGateway(['--listen-host', '0.0.0.0']);
    let orderCount = 0;
    for (const version of ['-tls1_2', '-tls1_3']) {
      const [orderPort, feedPort] = await Promise.all([gateway.orderPort, gateway.feedPort].map(
        (port) => startTunnel(port, gateway.certificatePath, version)));
      const member = await logIn(orderPort, account, 1);
      // These exceed the gateway's buffers, and span TLS records.
      sendOrders(member, orderCount + 1, orderCount + 500, 8000);
      orderCount += 500;
      await waitForMessages(member, orderCount);
      assert.deepEqual(member.messages.map(getSlot), listNumbers(orderCount));
      const feed = await logIn(feedPort, 'FEED', 1);
      await waitForMessages(feed, orderCount);
      assert.deepEqual(feed.messages.map((message) => message.toString('latin1', 21)),
        listNumbers(orderCount).map((number) => `order ${number}`.padEnd(8000)));
    }
    await assert.rejects(
      connectTls(gateway, { minVersion: 'TLSv1', maxVersion: 'TLSv1.1', ciphers: 'DEFAULT@SECLEVEL=0' }),
      /alert protocol version/);
    await waitUntil(() => gateway.log.includes('TLS failed: unsupported protocol'));
  },

  async reloadCertificateWithoutEndingConnections() {
    const gateway = await startTlsGateway();
    const getSubject = async () => (await connectTls(gateway)).socket.getPeerCertificate().subject.CN;
    const reloadFiles = async (expectedText) => {
      gateway.child.kill('SIGHUP');
      await waitUntil(() => gateway.log.includes(expectedText));
    };
    const member = await logInOverTls(gateway);
    const second = createCertificate('second');
    copyFileSync(second.certificatePath, gateway.certificatePath);
    await reloadFiles('the certificate is unchanged: cannot load --tls-key');
    assert.equal(await getSubject(), 'first');
    copyFileSync(second.keyPath, gateway.keyPath);
    await reloadFiles('reloaded the certificate');
    assert.equal(await getSubject(), 'second');
    member.socket.write(formatPacket('U', 'order'));
    await waitUntil(() => countAnswers(member) === 1);
  },

  async nameTheInvalidTlsFile() {
    const { certificatePath, keyPath } = createCertificate('first');
    const encrypted = createCertificate('encrypted', ['-passout', 'pass:secret']);
    const textPath = `${directory}/text`;
    writeFileSync(textPath, 'text');
    for (const [options, expectedText] of [
      [['--tls-cert', certificatePath], /requires --tls-key/],
      [['--tls-cert', `${textPath}2`, '--tls-key', keyPath], /--tls-cert.*does not exist/],
      [['--tls-cert', textPath, '--tls-key', keyPath], /cannot load --tls-cert/],
      [['--tls-cert', encrypted.certificatePath, '--tls-key', keyPath], /--tls-key.*mismatch/],
      [['--tls-cert', encrypted.certificatePath, '--tls-key', encrypted.keyPath], /without a passphrase/],
    ]) {
      const result = spawnSync(program,
        ['gateway', '--cluster', directory, '--order-port', ports[0], '--feed-port', ports[1], ...options],
        { encoding: 'utf8', timeout: 30_000 });
      assert(result.status > 0, result.stderr);
      assert.match(result.stderr, expectedText);
    }
  },

  async closePeersWithAnotherProtocol() {
    const tlsGateway = await startTlsGateway();
    const plaintextGateway = await startGateway(1);
    const requests = ['GET / HTTP/1.1\r\n', 'DELETE / HTTP/1.1\r\n', 'SSH-2.0-OpenSSH\r\n', '8=FIX.4.4\x01'];
    for (const port of ['orderPort', 'feedPort']) {
      for (const bytes of [...requests, formatLogin(), formatPacket('R')]) {
        await expectCloseAndLogLine(tlsGateway, tlsGateway[port], bytes, /does not speak TLS/);
      }
      for (const bytes of requests) {
        await expectCloseAndLogLine(
          plaintextGateway, plaintextGateway[port], bytes, /does not speak SoupBinTCP/);
      }
    }
    await assert.rejects(connectTls(plaintextGateway));
    await waitUntil(() => plaintextGateway.log.includes('this gateway has no --tls-cert'));
  },

  // The order must reject the login, wherever its record is split.
  async rejectEarlyOrderInPartialTlsRecord() {
    const gateway = await startTlsGateway();
    await Promise.all([3, 5, 10].map(async (sentByteCount, index) => {
      const tcpSocket = net.connect({ host, port: gateway.orderPort });
      let heldRecords = null;
      const transport = new Duplex({
        read() {},
        write: (data, _, done) => (heldRecords ? heldRecords.push(data) && done() : tcpSocket.write(data, done)),
      });
      tcpSocket.on('data', (data) => transport.push(data)).on('end', () => transport.push(null));
      const connection = await connectTls(gateway, { socket: transport, maxVersion: 'TLSv1.2' });
      heldRecords = [];
      for (const packet of [formatLogin({ username: `C0000${index}` }), formatPacket('U', 'early')]) {
        await new Promise((resolve) => connection.socket.write(packet, resolve));
      }
      const [loginRecord, orderRecord] = heldRecords;
      tcpSocket.write(Buffer.concat([loginRecord, orderRecord.subarray(0, sentByteCount)]));
      await sleep(1000);
      tcpSocket.write(orderRecord.subarray(sentByteCount));
      await waitUntil(() => connection.packets.length >= 2);
      assert.match(connection.packets.join('|'), /^JS\|\+an order preceded Login Accepted/);
    }));
    assert.deepEqual(readLog(), []);
  },

  async answerOrdersBeforeCloseNotify() {
    const gateway = await startTlsGateway();
    const member = await logInOverTls(gateway);
    member.socket.end(Buffer.concat([formatPacket('U', 'first'), formatPacket('U', 'second')]));
    await waitUntil(() => member.isClosed);
    assert.equal(countAnswers(member), 2, removeHeartbeats(member.packets).join('|'));
    await waitUntil(() => readCloseCauses().length > 0);
    assert.deepEqual(readCloseCauses(), ['disconnected']);
  },
};
