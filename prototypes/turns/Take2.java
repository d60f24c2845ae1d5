import java.lang.reflect.*; import java.util.*; import org.trixel.piece.simd.*;
public class Take2 { public static void main(String[] a) throws Exception {
 Map<String,VectorKernels<?>> ks=new LinkedHashMap<>(); Map<String,Object> sc=new HashMap<>();
 for (String n: java.nio.file.Files.readAllLines(java.nio.file.Path.of("kernels.txt"))) { if (n.matches(System.getProperty("skip","x"))) continue; int d=n.lastIndexOf('.'); Field x=null; for (Class<?> c: Class.forName(n.substring(0,d)).getNestMembers()) try { x=c.getDeclaredField(n.substring(d+1)); } catch (NoSuchFieldException e) {} x.setAccessible(true); var k=(VectorKernels<?>)x.get(null); ks.put(n,k); sc.put(n,k.best()); }
 long t0=System.nanoTime(), last=t0;
 while(!ks.isEmpty() && System.nanoTime()-last<25e9) { for(int u=0;u<1000;u++) if (ks.entrySet().removeIf(e->e.getValue().best()!=sc.get(e.getKey()))) last=System.nanoTime(); Thread.sleep(20);}
 System.out.printf("left %s after %.0f s%n",ks.keySet(),(last-t0)/1e9);
 if (!ks.isEmpty()) try (var rs=new jdk.jfr.consumer.RecordingStream()) { Map<String,Integer> n=new TreeMap<>(); rs.enable("jdk.ObjectAllocationSample").with("throttle","500/s").withStackTrace(); rs.onEvent(e->{ if (e.getStackTrace()!=null) for (var f: e.getStackTrace().getFrames()) if (f.getMethod().getType().getName().matches(".*trixel.*\\.Vector\\w+")) { n.merge(f.getMethod().getType().getName().replaceAll(".*Vector","")+"."+f.getMethod().getName()+":"+f.getLineNumber()+" "+e.getClass("objectClass").getName().replaceAll(".*\\.",""),1,Integer::sum); break; } }); rs.startAsync(); Thread.sleep(6000); rs.stop(); System.out.println(n);} 
 System.exit(0); } }
